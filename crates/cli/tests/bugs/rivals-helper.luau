-- Another object for the scripts of these tests to call.
local helper = {}

function helper.price()
    return 10
end

function helper.roll()
    return if math.random(10) == 1 then "dragon" else "pebble"
end

return helper
