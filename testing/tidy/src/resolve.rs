//! Name resolution, as far as is needed to tell which module of its crate a path refers to.

use std::collections::BTreeMap;

use syn::spanned::Spanned;
use syn::visit::Visit;
use syn::{Item, UseTree, Visibility};

use crate::modules::{Module, ModulePath};

/// One leaf of a `use` declaration.
pub(crate) struct Import {
    pub segments: Vec<String>,
    /// The name that it brings into scope, or `None` for a glob.
    pub name: Option<String>,
    pub is_reexport: bool,
    pub line: usize,
}

/// The `use` declarations of a module, including those inside its functions.
pub(crate) fn imports(module: &Module) -> Vec<Import> {
    let mut collector = ImportCollector(Vec::new());
    module.items.iter().for_each(|item| collector.visit_item(item));
    collector.0
}

struct ImportCollector(Vec<Import>);

impl Visit<'_> for ImportCollector {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.add_leaves(&item.tree, Vec::new(), !matches!(item.vis, Visibility::Inherited));
    }
}

impl ImportCollector {
    fn add_leaves(&mut self, tree: &UseTree, mut segments: Vec<String>, is_reexport: bool) {
        let (last, alias) = match tree {
            UseTree::Path(path) => {
                segments.push(path.ident.to_string());
                return self.add_leaves(&path.tree, segments, is_reexport);
            }
            UseTree::Group(group) => {
                for tree in &group.items {
                    self.add_leaves(tree, segments.clone(), is_reexport);
                }
                return;
            }
            UseTree::Name(leaf) => (Some(&leaf.ident), None),
            UseTree::Rename(leaf) => (Some(&leaf.ident), Some(leaf.rename.to_string())),
            UseTree::Glob(_) => (None, None),
        };
        segments.extend(last.filter(|last| *last != "self").map(ToString::to_string));
        let name = last.and(alias.or_else(|| segments.last().cloned()));
        self.0.push(Import { segments, name, is_reexport, line: tree.span().start().line });
    }
}

/// The names that one module has in scope.
struct Scope {
    declared: Vec<String>,
    imports: Vec<Import>,
}

pub(crate) struct Resolver {
    scopes: BTreeMap<ModulePath, Scope>,
}

impl Resolver {
    pub fn new(modules: &[Module]) -> Self {
        let scope = |module: &Module| Scope {
            declared: module.items.iter().filter_map(declared_name).collect(),
            imports: imports(module),
        };
        Self { scopes: modules.iter().map(|module| (module.path.clone(), scope(module))).collect() }
    }

    /// The module that `user` depends on by writing `segments`, unless that is in another crate.
    ///
    /// Re-exports are followed through `user` and its ancestors. Any other module that re-exports a
    /// name is itself the dependency.
    pub fn resolve(&self, user: &[String], segments: &[String]) -> Option<ModulePath> {
        self.resolve_in(user, user, segments)
    }

    fn resolve_in(
        &self,
        user: &[String],
        start: &[String],
        segments: &[String],
    ) -> Option<ModulePath> {
        let mut module = start.to_vec();
        for (index, segment) in segments.iter().enumerate() {
            let child = [&module[..], std::slice::from_ref(segment)].concat();
            match segment.as_str() {
                "crate" => module.truncate(1),
                "super" => module.truncate(module.len() - 1),
                "self" => {}
                _ if self.scopes.contains_key(&child) => module = child,
                _ if !user.starts_with(&module) => break,
                _ => {
                    return match self.expand_import(&module, &segments[index..]) {
                        Some(expanded) => self.resolve_in(user, &module, &expanded),
                        None => (index > 0).then_some(module),
                    };
                }
            }
        }
        Some(module)
    }

    /// Replaces the first of `segments` with the path from which `module` imports that name.
    fn expand_import(&self, module: &[String], segments: &[String]) -> Option<Vec<String>> {
        let (name, rest) = segments.split_first()?;
        self.scopes[module].imports.iter().find_map(|import| match &import.name {
            // `use anyhow::anyhow` would otherwise expand for ever.
            Some(_) if import.segments.first() == Some(name) => None,
            Some(imported) => (imported == name).then(|| [&import.segments, rest].concat()),
            None => {
                let source = self.module_at(module, &import.segments)?;
                source.declared.contains(name).then(|| [&import.segments, segments].concat())
            }
        })
    }

    /// The scope of the module that `segments` name from `start`, without following imports.
    fn module_at(&self, start: &[String], segments: &[String]) -> Option<&Scope> {
        let mut module = start.to_vec();
        for segment in segments {
            match segment.as_str() {
                "crate" => module.truncate(1),
                "super" => module.truncate(module.len() - 1),
                "self" => {}
                _ => module.push(segment.clone()),
            }
        }
        self.scopes.get(&module)
    }
}

fn declared_name(item: &Item) -> Option<String> {
    let name = match item {
        Item::Const(item) => &item.ident,
        Item::Enum(item) => &item.ident,
        Item::Fn(item) => &item.sig.ident,
        Item::Static(item) => &item.ident,
        Item::Struct(item) => &item.ident,
        Item::Trait(item) => &item.ident,
        Item::Type(item) => &item.ident,
        _ => return None,
    };
    Some(name.to_string())
}
