-- Marks a test as expected to fail: test("its name", known_bug(26, "words of the bug's own error", function() … end))
-- It then passes only if the body raises an error that holds those words.
return function(number: number, words: string, body: () -> ()): () -> ()
    assert(words ~= "", `name the assertion that bug {number} fails`)
    return function()
        local worked, failure = pcall(body)
        if worked then
            error(`bug {number} no longer shows: remove its mark, and its line among the known issues`, 0)
        elseif not string.find(tostring(failure), words, 1, true) then
            error(failure, 0)
        end
    end
end
