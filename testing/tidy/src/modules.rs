//! The modules of what ships: `crates/*/src`, parsed, without `#[cfg(test)]` code.

use anyhow::{Context, Result};
use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::parse::{ParseStream, Parser};
use syn::visit_mut::{self, VisitMut};
use syn::{Attribute, Item};

use crate::repository::Repository;

/// A module's names from its crate's directory down, such as `["node", "owner", "wal"]`.
pub(crate) type ModulePath = Vec<String>;

pub(crate) struct Module {
    pub path: ModulePath,
    pub file: String,
    /// The module's own items. Its children are modules of their own, even the inline ones.
    pub items: Vec<Item>,
}

impl Module {
    pub fn tokens(&self) -> TokenStream {
        self.items.iter().map(ToTokens::to_token_stream).collect()
    }
}

/// Every module that is reachable from the `lib.rs` or `main.rs` of a crate in `crates/`.
pub(crate) fn shipped_modules(repository: &Repository) -> Result<Vec<Module>> {
    let mut modules = Vec::new();
    for (file, _) in repository.files() {
        if let ["crates", name, "src", "lib.rs" | "main.rs"] = *Vec::from_iter(file.split('/')) {
            let root = Module {
                path: vec![name.into()],
                file: file.into(),
                items: parse(repository, file)?,
            };
            add_with_descendants(repository, root, &mut modules)?;
        }
    }
    Ok(modules)
}

fn add_with_descendants(
    repository: &Repository,
    mut module: Module,
    modules: &mut Vec<Module>,
) -> Result<()> {
    for item in std::mem::take(&mut module.items) {
        let Item::Mod(declaration) = item else {
            module.items.push(item);
            continue;
        };
        let path = [&module.path[..], &[declaration.ident.to_string()]].concat();
        let child = match declaration.content {
            Some((_, items)) => Module { path, file: module.file.clone(), items },
            None => {
                let stem = format!("crates/{}/src/{}", path[0], path[1..].join("/"));
                let file = [format!("{stem}.rs"), format!("{stem}/mod.rs")]
                    .into_iter()
                    .find(|file| repository.text(file).is_some())
                    .with_context(|| {
                        format!("{} declares {stem}, which is missing", module.file)
                    })?;
                Module { path, items: parse(repository, &file)?, file }
            }
        };
        add_with_descendants(repository, child, modules)?;
    }
    modules.push(module);
    Ok(())
}

fn parse(repository: &Repository, file: &str) -> Result<Vec<Item>> {
    let text = repository.text(file).unwrap_or_default();
    let mut syntax = syn::parse_file(text).with_context(|| format!("parsing {file}"))?;
    TestCodeRemover.visit_file_mut(&mut syntax);
    Ok(syntax.items)
}

struct TestCodeRemover;

impl VisitMut for TestCodeRemover {
    fn visit_file_mut(&mut self, file: &mut syn::File) {
        file.items.retain(|item| !is_test_only(item));
        visit_mut::visit_file_mut(self, file);
    }

    fn visit_item_mod_mut(&mut self, module: &mut syn::ItemMod) {
        if let Some((_, items)) = &mut module.content {
            items.retain(|item| !is_test_only(item));
        }
        visit_mut::visit_item_mod_mut(self, module);
    }

    fn visit_item_impl_mut(&mut self, block: &mut syn::ItemImpl) {
        block.items.retain(|item| !is_test_only(item));
        visit_mut::visit_item_impl_mut(self, block);
    }
}

fn is_test_only(item: &impl ToTokens) -> bool {
    let (attributes, _) = split_attributes(item.to_token_stream());
    attributes
        .iter()
        .filter_map(|attribute| attribute.meta.require_list().ok())
        .any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

/// Splits tokens into their leading attributes, doc comments included, and the rest.
pub(crate) fn split_attributes(tokens: TokenStream) -> (Vec<Attribute>, Vec<TokenTree>) {
    let parser = |input: ParseStream<'_>| {
        let attributes = Attribute::parse_outer(input)?;
        let rest: TokenStream = input.parse()?;
        Ok((attributes, rest.into_iter().collect()))
    };
    parser.parse2(tokens).unwrap_or_default()
}
