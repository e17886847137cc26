// Lanternfall's C library for C++17, with handles that free themselves. It needs neither exceptions nor RTTI.
// lanternfall.h has the rules for threads and for each call.
#ifndef LANTERNFALL_HPP
#define LANTERNFALL_HPP

#include "lanternfall.h"

#include <atomic>
#include <charconv>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace lanternfall {

using Tag = std::uint64_t;

// A string argument. A zero inside a std::string would cut it short, so such a string is answered with `invalid`.
class Text {
public:
    Text(const char *text = nullptr) : text_(text) {}
    Text(const std::string &text) : text_(text.find('\0') == std::string::npos ? text.c_str() : "\xff") {}

    const char *c_str() const { return text_; }

private:
    const char *text_;
};

// An answer, or an event of a watch. Its views are good until the next poll, while the client is open.
struct Message {
    Tag tag = 0;
    int status = 0;         // The HTTP status of an answer, or 0 for an event
    std::string_view event; // The name of an event, or empty for an answer
    std::string_view json;  // The answer's body, or the event's data
};

// Cancels its watch when it is destroyed. It may outlive its client.
class [[nodiscard]] Watch {
public:
    Watch() = default;
    Watch(Watch &&other) noexcept { *this = std::move(other); }
    ~Watch() { cancel(); }

    Watch &operator=(Watch &&other) noexcept {
        if (this != &other) {
            cancel();
            client_ = std::move(other.client_);
            tag_ = std::exchange(other.tag_, 0);
        }
        return *this;
    }

    Tag tag() const { return tag_; }

    void cancel() { lf_cancel(std::exchange(client_, {}).lock().get(), tag_); }

private:
    friend class Client;
    Watch(std::weak_ptr<lf_client> client, Tag tag) : client_(std::move(client)), tag_(tag) {}

    std::weak_ptr<lf_client> client_;
    Tag tag_ = 0;
};

// One connection to a cluster, which closes when it is destroyed. One that has been moved from ignores every call.
class Client {
public:
    // `cluster` is a cluster file's text, or its path. On failure it returns nothing, and sets `error`.
    [[nodiscard]] static std::optional<Client> open(Text cluster, std::string *error = nullptr) {
        char message[1024];
        lf_client *client = lf_open(cluster.c_str(), message, sizeof message);
        if (error) *error = message;
        return client ? std::optional<Client>(Client(client)) : std::nullopt;
    }

    Client(Client &&) noexcept = default;
    Client &operator=(Client &&) noexcept = default;

    // Returns the tag of the answer.
    Tag request(Text method, Text path, Text body = {}, Text key = {}) {
        const Tag tag = next_tag();
        lf_request(client_.get(), tag, method.c_str(), path.c_str(), body.c_str(), key.c_str());
        return tag;
    }

    // `xyz` has three floats for each of the `count` ids.
    Tag frame(Text region, std::uint64_t number, const char *const *ids, const float *xyz, std::size_t count) {
        const Tag tag = next_tag();
        lf_frame(client_.get(), tag, region.c_str(), number, ids, xyz, count);
        return tag;
    }

    // Only /v1/watch takes a body, which lists the ids.
    Watch watch(Text path, Text body = {}) { return Watch(client_, request(body.c_str() ? "POST" : "GET", path, body)); }

    [[nodiscard]] std::optional<Message> poll(std::uint32_t wait_ms = 0) {
        const char *line = lf_poll(client_.get(), wait_ms);
        return line ? std::optional<Message>(split(line)) : std::nullopt;
    }

private:
    explicit Client(lf_client *client) : client_(client, lf_close) {}

    Tag next_tag() { return last_tag_ ? ++*last_tag_ : 0; }

    // Takes the value of the next field, which has no comma, from the front of a line.
    static std::string_view take_value(std::string_view &rest) {
        rest.remove_prefix(rest.find(':') + 1);
        return rest.substr(0, rest.find(','));
    }

    static Message split(std::string_view rest) {
        Message message;
        const std::string_view tag = take_value(rest);
        const std::string_view kind = take_value(rest);
        std::from_chars(tag.data(), tag.data() + tag.size(), message.tag);
        if (kind.front() == '"') {
            message.event = kind.substr(1, kind.size() - 2);
        } else {
            std::from_chars(kind.data(), kind.data() + kind.size(), message.status);
        }
        rest.remove_prefix(rest.find(':') + 1);
        message.json = rest.substr(0, rest.size() - 1);
        return message;
    }

    std::shared_ptr<lf_client> client_;
    std::unique_ptr<std::atomic<Tag>> last_tag_ = std::make_unique<std::atomic<Tag>>(0);
};

} // namespace lanternfall

#endif
