// The C++ wrapper owns its handles, and splits lines rightly. The argument is an operator's cluster file.
#include "check.h"

#include <lanternfall.hpp>
#include <type_traits>
#include <vector>

using lanternfall::Client;
using lanternfall::Message;
using lanternfall::Watch;

static_assert(!std::is_copy_constructible_v<Client> && !std::is_copy_constructible_v<Watch>);

static const std::string box = "/v1/objects/cpp-box";

static Message next(Client &client) {
    const auto message = client.poll(PATIENCE_MS);
    CHECK(message);
    return *message;
}

static bool has(const Message &message, std::string_view text) { return message.json.find(text) != text.npos; }

// Changes the box, and returns the tags of the watches that hear of it.
static std::vector<lanternfall::Tag> hearers(Client &client, std::size_t expected) {
    const auto write = client.request("PATCH", box, R"({"add": {"count": 1}})");
    std::vector<lanternfall::Tag> tags;
    bool is_answered = false;
    while (const auto message = client.poll(is_answered && tags.size() >= expected ? 200 : PATIENCE_MS)) {
        is_answered |= message->tag == write;
        if (message->event == "view") tags.push_back(message->tag);
    }
    return tags;
}

static void watches_end_with_their_handles(Client &client) {
    Watch kept;
    {
        Watch first = client.watch(box + "/watch");
        const Message view = next(client);
        CHECK(view.tag == first.tag() && view.status == 0 && view.event == "view" && has(view, R"("a,b":"c:}")"));
        const Watch second = client.watch("/v1/watch", R"({"ids": ["cpp-box"]})");
        CHECK(next(client).tag == second.tag());
        kept = std::move(first);
    }
    CHECK(hearers(client, 1) == std::vector{kept.tag()});
    kept = Watch();
    CHECK(hearers(client, 0).empty());
}

int main(int count, char **arguments) {
    CHECK(count == 2);
    std::string error;
    CHECK(!Client::open("{}", &error) && error.rfind("invalid: ", 0) == 0);

    Watch outlives_its_client;
    auto opened = Client::open(arguments[1], &error);
    CHECK(opened && error.empty());
    const auto creation = opened->request("PUT", box, R"({"state": {"a,b": "c:}", "count": 0}})", "make-the-box");
    Client client = std::move(*opened);
    opened->request("GET", box);
    CHECK(!opened->poll());
    const Message created = next(client);
    CHECK(created.tag == creation && created.status == 200 && created.event.empty());
    CHECK(created.json.front() == '{' && created.json.back() == '}' && has(created, R"("id":"cpp-box")"));

    client.request("GET", box + '\0' + "-2");
    CHECK(next(client).status == 400);
    watches_end_with_their_handles(client);
    outlives_its_client = client.watch(box + "/watch");
}
