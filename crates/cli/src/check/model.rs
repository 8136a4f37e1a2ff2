//! What `--model` names: a model that Faultline has, or a team's own file.

use std::path::PathBuf;
use std::str::FromStr;

use history::own::Written;
use history::{Model, Shape};

use crate::exit::usage;

#[derive(Clone)]
pub enum ModelArgument {
    Name(Shape),
    File(PathBuf),
}

impl FromStr for ModelArgument {
    type Err = String;

    /// No name has a dot or a slash.
    fn from_str(text: &str) -> Result<ModelArgument, String> {
        match text.contains(['.', '/']) {
            true => Ok(ModelArgument::File(text.into())),
            false => {
                text.parse().map(ModelArgument::Name).map_err(|error| format!("{error}, or a model's file"))
            }
        }
    }
}

impl ModelArgument {
    pub fn name(&self) -> Option<Shape> {
        if let ModelArgument::Name(shape) = self { Some(*shape) } else { None }
    }

    /// The model in the file, if a file is named.
    pub fn load(&self) -> anyhow::Result<Option<Model>> {
        let ModelArgument::File(path) = self else { return Ok(None) };
        let file = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Some(model_file::load(&Written { file, ..Written::default() }, path).map_err(usage)?.into()))
    }
}
