// Signing in and out. Only a controller can end a session, so a sign-out is remembered, also across a reload, until one has.
import { call, isSignedOut, reason } from "./api";
import { find, say } from "./dom";
import { askSession, forgetPass } from "./failover";

const LEAVING = "signing-out";
const form = find<HTMLFormElement>("#sign-in");
const output = find("#sign-in output");

export const asksPassword = () => !form.hidden;
export const isLeaving = () => localStorage.getItem(LEAVING) !== null;

export function showSignIn(shown: boolean) {
  shown ||= isLeaving();
  if (shown) forgetPass();
  else form.reset(); // or whoever comes after the next sign-out would find the password
  [form.hidden, find("main").hidden] = [!shown, shown];
}

let ending: Promise<void> | undefined;
export const finishLeaving = () => (ending ??= endSession().finally(() => (ending = undefined)));

async function endSession() {
  showSignIn(true);
  const failure = await call("DELETE", "session").catch((error: unknown) => error);
  if (failure && !(await call("GET", "session").then(() => false, isSignedOut))) {
    const words = `You are not signed out yet: ${reason(failure)}. This page keeps trying. Before you leave this machine, delete its cookies.`;
    return say(output, words, "bad");
  }
  localStorage.removeItem(LEAVING);
  say(output, failure ? reason(failure) : "You are signed out.", failure ? "warn" : "good");
}

form.onsubmit = async (event) => {
  event.preventDefault();
  if (isLeaving()) return; // the old session is ended first, while its cookie is at hand
  say(output, "…", "dim");
  try {
    await call("POST", "session", { password: new FormData(form).get("password") });
  } catch (error) {
    return say(output, reason(error), "bad");
  }
  say(output, "");
  forgetPass();
  await askSession();
  showSignIn(false);
};

find("#sign-out").onclick = () => {
  localStorage.setItem(LEAVING, "");
  say(output, "Signing out…", "dim");
  void finishLeaving(); // at once, since the tab may be closed next
};
