// As performer.c, through the C++ wrapper.
#include "check.h"

#include <iostream>
#include <lanternfall.hpp>
#include <vector>

int main(int count, char **arguments) {
    CHECK(count == 2);
    auto client = lanternfall::Client::open(arguments[1]);
    if (!client) return 0;
    std::vector<lanternfall::Watch> watches;
    for (std::string method, path, body, key; getline(std::cin, method);) {
        if (method == "POLL") {
            const auto message = client->poll(PATIENCE_MS);
            CHECK(message);
            std::cout << "{\"tag\":" << message->tag << ",\"event\":\"" << message->event << "\",\"body\":" << message->json
                      << "}" << std::endl;
            continue;
        }
        CHECK(getline(std::cin, path) && getline(std::cin, body) && getline(std::cin, key));
        if (path.find("/watch") != std::string::npos) {
            watches.push_back(client->watch(path));
        } else {
            client->request(method, path, body, key.empty() ? nullptr : key.c_str());
        }
    }
}
