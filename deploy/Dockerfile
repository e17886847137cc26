# From the root of a checkout:
#   docker build --file deploy/Dockerfile --build-arg LANTERNFALL_BUILD_COMMIT="$(git rev-parse HEAD)" --tag lanternfall .
FROM rust:1.95-bookworm AS build
RUN rustup component add llvm-tools && apt-get update && apt-get install --yes --no-install-recommends python3
WORKDIR /source
COPY . .
ARG LANTERNFALL_BUILD_COMMIT
RUN scripts/build && install --strip target/pgo/lanternfall /lanternfall

FROM debian:bookworm-slim
# A new volume takes the owner of the folder that it is mounted on.
RUN useradd --uid 7400 lanternfall && install --directory --owner lanternfall --mode 700 /data /keys
COPY --from=build /lanternfall /usr/local/bin/lanternfall
USER 7400
EXPOSE 7400 7401
ENTRYPOINT ["lanternfall"]
