// The row of edges.
import type { Edge, Status } from "./api";
import { tile } from "./chosen";
import { counted, find, make, rate, say } from "./dom";
import { Tiles } from "./tiles";

const tiles = new Tiles<Edge>(find("#edges .tiles"), (name) => {
  const detail = make("span", "dim");
  const { button, show } = tile(name, detail);
  return {
    button,
    show(edge, status) {
      show(edge, status);
      say(detail, `${counted(edge.links, "link")}, ${rate(edge.sent_kbps)}`);
    },
  };
});

export function showEdges(status: Status) {
  find("#edges").hidden = status.edges.length === 0;
  tiles.show(status.edges, status);
}
