local levels = require("./levels")

test("each level takes more experience than the last", function()
    expect({ levels.of(99), levels.of(100), levels.of(399), levels.of(400) }, { 1, 2, 2, 3 })
end)
