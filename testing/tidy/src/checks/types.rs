//! A type has one name to itself, and one file that holds its methods.

use std::collections::BTreeMap;

use anyhow::Result;
use proc_macro2::TokenTree;
use syn::{Item, Type};

use crate::modules::{Module, shipped_modules, split_attributes};
use crate::repository::Repository;
use crate::tokens::paths;
use crate::violation::Violation;

/// Directories that hold one type, which may have methods in any of their files.
///
/// Each of these types is one mechanism with one state, and its files are that mechanism's steps.
/// A type whose files would each use their own fields is several types, and does not belong here.
const DIRECTORY_WIDE_TYPES: &[(&str, &str)] = &[
    ("crates/door/src/door/", "Door"),
    ("crates/http/src/turn/", "TurnWork"),
    ("crates/storage/src/lsm/compaction/", "Compaction"),
    ("crates/storage/src/lsm/reader/", "RunReader"),
    ("crates/storage/src/store/retrying/", "RetryingStore"),
];

/// Reports each declaration of a name that two types or traits have, in any crates.
pub fn duplicate_type_names(repository: &Repository) -> Result<Vec<Violation>> {
    let modules = shipped_modules(repository)?;
    let mut places = BTreeMap::<String, Vec<(&str, usize)>>::new();
    for module in &modules {
        for (name, line) in declared_types(module) {
            places.entry(name).or_default().push((&module.file, line));
        }
    }
    let mut violations = Vec::new();
    for (name, places) in places.iter().filter(|(_, places)| places.len() > 1) {
        for place @ (file, line) in places {
            let others = places.iter().filter(|other| *other != place).map(|(file, _)| *file);
            let message = format!(
                "`{name}` is also declared in {}. Give each type a name that says which it is.",
                Vec::from_iter(others).join(", "),
            );
            violations.push(Violation::new(file, *line, message));
        }
    }
    Ok(violations)
}

/// Reports each inherent `impl` block that is not in the file that declares its type.
///
/// A child module counts as another file. Otherwise one type could grow over a whole directory,
/// with every file free to touch all of its state.
pub fn stray_methods(repository: &Repository) -> Result<Vec<Violation>> {
    let modules = shipped_modules(repository)?;
    let mut violations = Vec::new();
    for module in &modules {
        let in_file = modules.iter().filter(|other| other.file == module.file);
        let declared = Vec::from_iter(in_file.flat_map(declared_types).map(|(name, _)| name));
        for item in &module.items {
            if let Item::Impl(block) = item
                && block.trait_.is_none()
                && let Type::Path(self_type) = &*block.self_ty
                && let Some(name) = self_type.path.segments.last().map(|last| &last.ident)
                && !declared.contains(&name.to_string())
                && !DIRECTORY_WIDE_TYPES
                    .iter()
                    .any(|(directory, only)| name == only && module.file.starts_with(directory))
            {
                let message = format!(
                    "`impl {name}` is outside the file that declares `{name}`. Move the methods \
                     there, or give this file a type of its own with the state that they need."
                );
                violations.push(Violation::new(&module.file, name.span().start().line, message));
            }
        }
    }
    Ok(violations)
}

/// The name and line of each type, alias and trait that `module` declares.
fn declared_types(module: &Module) -> Vec<(String, usize)> {
    let mut names = Vec::new();
    for pair in paths(module.tokens()).windows(2) {
        let name = &pair[1].segments[0];
        if ["struct", "enum", "trait"].contains(&pair[0].segments[0].as_str())
            && name.starts_with(char::is_uppercase)
        {
            names.push((name.clone(), pair[1].line));
        }
    }
    for item in &module.items {
        let name = match item {
            Item::Type(alias) => alias.ident.clone(),
            // A macro that is given one name, as in `counter!(Epoch)`, declares a type.
            Item::Macro(call) => match &split_attributes(call.mac.tokens.clone()).1[..] {
                [TokenTree::Ident(name)] => name.clone(),
                _ => continue,
            },
            _ => continue,
        };
        names.push((name.to_string(), name.span().start().line));
    }
    names
}
