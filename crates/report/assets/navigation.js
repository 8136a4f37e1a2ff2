// A link may lead to something that is folded away.
function reveal(id) {
  const target = document.getElementById(id);
  if (!target) return;
  for (const folded of [target.closest("details"), target.matches("article") && target.querySelector("details")]) {
    if (folded) folded.open = true;
  }
  target.scrollIntoView();
}

addEventListener("click", ({ target }) => reveal(target.closest("a[href^='#']")?.hash.slice(1)));
addEventListener("hashchange", () => reveal(location.hash.slice(1)));
reveal(location.hash.slice(1));
