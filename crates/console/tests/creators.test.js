import { inBrowser, lanternfall, press, see } from "./stage.js";

inBrowser("an operator finds a creator's objects, suspends it and resumes it", async (page, go) => {
  lanternfall("spawn", "den:till", "--creator", "rook");
  await go("creators");
  for (const [verb, selector, text] of [
    ["List", "td", "den:till"],
    ["Suspend", "td", "rook"],
    ["Resume", "p", "No creator is suspended."],
  ]) {
    await page.getByLabel(`Creator to ${verb}`).fill("rook");
    await press(page, verb);
    await see(page, selector, text);
  }
});
