--!nonstrict

local visitor = {}

function visitor.visit(self: Self)
    self.state.visits += 1
    return 7
end

return visitor
