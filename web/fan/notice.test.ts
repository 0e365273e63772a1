import assert from "node:assert/strict";
import { test } from "node:test";
import { PathState, type Status } from "../player/main";
import { OFFLINE, explain } from "./notice";

test("a page that any edge answers is not offline", () => {
  const said = (state: PathState) => explain({ paths: [{ state }] } as Status, 1000, false);
  assert.equal(said(PathState.Elsewhere)?.[0], "Loading…");
  assert.equal(said(PathState.Down), OFFLINE);
});
