// Open index.html#url=https://VENUE&ticket=TICKET. A real app has the ticket from its own sign-in.
import { StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { Player } from "./player";

const given = new URLSearchParams(location.hash.slice(1));

createRoot(document.getElementById("root")!).render(
  <StrictMode>
    <Player url={given.get("url") ?? ""} ticket={given.get("ticket") ?? ""} />
  </StrictMode>,
);
