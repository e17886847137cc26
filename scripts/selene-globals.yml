# The globals that Lanternfall adds to Luau. Their types are in crates/cli/src/creator/lanternfall.d.luau.
base: luau
globals:
  world: { any: true }
  sim: { any: true }
  test: { any: true }
  expect: { any: true }
  expect_error: { any: true }
