//! A hunt's page.

use std::path::Path;

use anyhow::Result;
use askama::Template;

use crate::html::FILE;
use crate::html::overview::Sign;
use crate::html::words;
use crate::summary::Overview;

#[derive(Template)]
#[template(path = "hunt.html")]
struct HuntPage<'a> {
    hunt: &'a Overview,
}

pub(crate) fn write_hunt(hunt: &Overview, folder: &Path) -> Result<()> {
    super::save(folder, "hunt.html", &HuntPage { hunt }.render()?).map(drop)
}
