// What the browser keeps for the page. Either is undefined if it keeps nothing.

function usable(storage: () => Storage): Storage | undefined {
  try {
    storage().setItem("probe", "");
    storage().removeItem("probe");
    return storage();
  } catch {
    return undefined;
  }
}

export const forGood = usable(() => localStorage);
export const forThisTab = usable(() => sessionStorage);
