local office = {}

function office.note_sale(self: Self, event: Event)
    local turnover = self.state.turnover
    turnover[event.args.ware] = (turnover[event.args.ware] or 0) + event.args.price
end

return office
