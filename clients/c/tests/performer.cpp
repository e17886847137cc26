// As performer.c, through the C++ wrapper.
#include "check.h"

#include <iostream>
#include <lanternfall.hpp>

int main(int count, char **arguments) {
    CHECK(count == 2);
    auto client = lanternfall::Client::open(arguments[1]);
    CHECK(client);
    std::string method, path, body;
    while (getline(std::cin, method) && getline(std::cin, path) && getline(std::cin, body)) {
        const bool is_watch = path.find("/watch") != std::string::npos;
        const lanternfall::Watch watch = is_watch ? client->watch(path) : lanternfall::Watch();
        const lanternfall::Tag tag = is_watch ? watch.tag() : client->request(method, path, body);
        const auto message = client->poll(PATIENCE_MS);
        CHECK(message && message->tag == tag);
        std::cout << "{\"body\":" << message->json << "}" << std::endl;
    }
}
