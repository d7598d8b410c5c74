//! Binds handlers to the operations of the OpenAPI description.
//!
//! A route's path, method and parameter names exist only in the annotation of its handler, so the
//! peer cannot serve one that is not described.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Router,
    routing::{MethodFilter, on},
};
use dorado_node::Node;
use utoipa::openapi::{RefOr, path::ParameterIn};

use crate::{
    Api,
    openapi::{create_description, list_operations},
    request::{ApiRequest, ApiResult},
    route_class::RouteClass,
    uri::TIMEOUT_PARAMETER,
};

pub struct RouterBuilder<'a> {
    api: &'a Arc<Api>,
    router: Router,
    /// The operations that have no handler yet, by operation id.
    unbound_routes: BTreeMap<String, Route>,
}

struct Route {
    path: String,
    method: MethodFilter,
    parameter_names: Arc<[String]>,
}

impl RouterBuilder<'_> {
    pub fn new(api: &Arc<Api>) -> RouterBuilder<'_> {
        let mut description = create_description();
        let routes = list_operations(&mut description).map(|(path, method, operation)| {
            let parameter_names = (operation.parameters.iter().flatten())
                .filter_map(|parameter| match parameter {
                    RefOr::T(parameter) if parameter.parameter_in == ParameterIn::Query => {
                        Some(parameter.name.clone())
                    }
                    _ => None,
                })
                .filter(|name| name != TIMEOUT_PARAMETER)
                .collect();
            let method = method.try_into().expect("every listed method has a filter");
            let operation_id = operation.operation_id.clone().unwrap_or_default();
            (operation_id, Route { path: path.into(), method, parameter_names })
        });
        RouterBuilder { api, router: Router::new(), unbound_routes: routes.collect() }
    }

    /// Serves `operation_id` with `handle`, under the rules of `class`.
    ///
    /// # Panics
    ///
    /// Panics if the description has no such operation.
    pub fn add_route<H, F>(mut self, operation_id: &str, class: RouteClass, handle: H) -> Self
    where
        H: Fn(Node, ApiRequest) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = ApiResult> + Send + 'static,
    {
        let Some(route) = self.unbound_routes.remove(operation_id) else {
            panic!("operation {operation_id} is not listed in openapi.rs, or is bound twice");
        };
        let handler = self.api.create_handler(class, Some(route.parameter_names), handle);
        let method_router = on(route.method, handler);
        self.router = match route.path.strip_suffix("{key}") {
            // A key may contain `/`. A wildcard does not match the empty key, which is an invalid
            // key and not an unknown route.
            Some(prefix) => (self.router.route(prefix, method_router.clone()))
                .route(&format!("{prefix}{{*key}}"), method_router),
            None => self.router.route(&route.path, method_router),
        };
        self
    }

    /// # Panics
    ///
    /// Panics if an operation of the description has no handler.
    pub fn finish(self) -> Router {
        let operation_ids: Vec<_> = self.unbound_routes.keys().collect();
        assert!(operation_ids.is_empty(), "operations {operation_ids:?} have no handler");
        self.router
    }
}
