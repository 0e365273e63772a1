// Who is signed in, the logins that an operator gives out, and the log of who has done what.
import { type Action, type Session, call, reason } from "./api";
import { dateOf, find, make, report, say } from "./dom";
import { onListing } from "./listing";

const MOST_ROWS = 100;

const card = find<HTMLDetailsElement>("#logins");
const form = find<HTMLFormElement>("#logins form");
const output = find("#logins output");
const field = (name: string) => String(new FormData(form).get(name));

/** The page only hides what a role may not do. Controllers refuse it. */
export function showSession(session?: Session) {
  document.body.dataset.role = session?.role ?? "";
  say(find("#who"), session?.until ? `${session.name} · ${session.role}` : "");
  if (session) return;
  say(output, "");
  find("#logins tbody").replaceChildren();
}

form.onsubmit = (event) => {
  event.preventDefault();
  void report(output, "The login", async () => {
    const asked = { name: field("who"), role: field("role"), hours: 24 * Number(field("days")) };
    const { name, until, password } = await call<Session & { password: string }>("POST", "logins", asked);
    return `Until ${dateOf(until!)}, ${name} signs in with ${password}`;
  });
};

find("#end-login").onclick = () => {
  const name = field("who");
  if (!form.reportValidity() || !confirm(`End all logins of ${name}? That name cannot be used again.`)) return;
  void report(output, `The end of ${name}'s logins`, async () => {
    const unconfirmed = await call<object | undefined>("DELETE", `logins/${encodeURIComponent(name)}`);
    return `${name} cannot use the console.${unconfirmed ? " That is not yet confirmed." : ""}`;
  });
};

let shown = "";

async function showActions() {
  if (!card.open || document.body.dataset.role !== "operator") return;
  const caption = find("#logins caption");
  try {
    const actions = (await call<Action[]>("GET", "actions")).slice(0, MOST_ROWS);
    say(caption, actions.length === MOST_ROWS ? "These are the newest. kestrel actions lists more." : "", "dim");
    if (shown === (shown = JSON.stringify(actions)) && find("#logins tbody").firstChild) return;
    find("#logins tbody").replaceChildren(
      ...actions.map(({ at, who, what, detail = "", outcome }) =>
        make(
          "tr",
          "",
          make("td", "dim", dateOf(at)),
          make("td", "", who),
          make("td", "", `${what} `, make("small", "dim", detail)),
          make("td", outcome === "done" ? "" : "warn", outcome),
        ),
      ),
    );
  } catch (error) {
    say(caption, `This log may be old: ${reason(error)}`, "bad");
  }
}

onListing(showActions);
card.ontoggle = showActions;
