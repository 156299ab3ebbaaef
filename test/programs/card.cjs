// Checks a Teams message on standard input with Microsoft's own parser of Adaptive Cards, and prints what is wrong with it.
globalThis.window = globalThis.self = globalThis;
const cards = require("adaptivecards/dist/adaptivecards.js");

const { content } = JSON.parse(require("node:fs").readFileSync(0, "utf8")).attachments[0];
const card = new cards.AdaptiveCard(), context = new cards.SerializationContext(cards.Versions.v1_4);
card.parse(content, context);
const wrong = [...Array(context.eventCount).keys()].map((i) => context.getEventAt(i)).concat(card.validateProperties().validationEvents);
for (const event of wrong) console.log(event.message);
if (card.getItemCount() !== content.body.length) console.log("some elements were dropped");
