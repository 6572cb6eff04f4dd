//! Says why Google's credentials cannot be used. The library's complaints quote what it could not use, and so perhaps a key.

use std::fs;

use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey as Key};

/// The kinds of files that Google's own tools write, and that the library does not know.
const UNSUPPORTED_TYPES: [&str; 4] = [
    "external_account",
    "external_account_authorized_user",
    "impersonated_service_account",
    "gdch_service_account",
];

const ADVICE: &str = "Google's credentials cannot be used; GOOGLE_APPLICATION_CREDENTIALS or GOOGLE_SERVICE_ACCOUNT must be \
    the path of a readable key file, or else GOOGLE_SERVICE_ACCOUNT_KEY that file's JSON";

pub(super) fn advice(builder: &GoogleCloudStorageBuilder) -> String {
    let of_gcloud = || {
        Some(format!("{}/.config/gcloud/application_default_credentials.json", std::env::var("HOME").ok()?))
    };
    let path = [Key::ServiceAccount, Key::ApplicationCredentials]
        .iter()
        .find_map(|key| builder.get_config_value(key));
    let text = builder
        .get_config_value(&Key::ServiceAccountKey)
        .or_else(|| fs::read_to_string(path.or_else(of_gcloud)?).ok());
    let file: serde_json::Value = text.and_then(|it| serde_json::from_str(&it).ok()).unwrap_or_default();
    match UNSUPPORTED_TYPES.into_iter().find(|&name| file["type"] == name) {
        Some(name) => format!(
            "Google's credentials are of the type {name}, and federated or impersonated ones are not supported; \
             use a file of the type service_account or authorized_user, or the machine's own identity"
        ),
        None => ADVICE.to_owned(),
    }
}
