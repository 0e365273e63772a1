import assert from "node:assert/strict";
import { test } from "node:test";
import { Tickets } from "./ticket";

const holding = (kept: string | null) => ({
  getItem: () => kept,
  setItem: (_: string, ticket: string) => (kept = ticket),
});

test("TestADamagedTicketLeavesTheKeptOne", () => {
  const store = holding("good");
  const tickets = new Tickets("damaged", store);
  assert.equal(tickets.current, "damaged");
  assert.ok(!tickets.givesUp(undefined, 0) && !tickets.givesUp("refused", 60_000));
  assert.ok(tickets.givesUp("refused", 62_000));
  for (const scanned of [null, "", " "]) assert.equal(new Tickets(scanned, store).current, "good");
});

test("a new ticket is kept once a link takes it, though another refused it", () => {
  const store = holding("old");
  const tickets = new Tickets("new", store);
  assert.ok(!tickets.givesUp("refused", 0) && !tickets.givesUp("taken", 300));
  assert.ok(!tickets.givesUp("refused", 1000) && !tickets.givesUp("refused", 9000));
  assert.equal(store.getItem(), "new");
});

test("a first ticket is kept at once, and a browser that keeps nothing plays too", () => {
  const store = holding(null);
  assert.equal(new Tickets("first", store).current, store.getItem());
  assert.equal(new Tickets("first").current, "first");
});
