local known_bug = require("./known_bug")

local function lose_a_coin()
    expect(1, 2)
end

test("a marked test passes while its own assertion fails", known_bug(0, "expected 2, got 1", lose_a_coin))

test("it fails once the bug is gone", function()
    local gone = known_bug(0, "expected 2, got 1", function() end)
    expect(string.match(select(2, pcall(gone)), "^bug 0 no longer shows"), "bug 0 no longer shows")
end)

test("it fails for any other reason", function()
    expect({ pcall(known_bug(0, "expected 3", lose_a_coin)) }, { false, "expected 2, got 1" })
end)
