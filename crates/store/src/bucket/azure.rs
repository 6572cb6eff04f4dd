//! The variables of Azure's own tools, which `object_store` does not know.

use std::collections::BTreeMap;

use object_store::azure::{AzureConfigKey as Key, MicrosoftAzureBuilder};

/// Applies those among `settings`. The library's own variables are to be applied afterwards, and so come first.
pub(super) fn with_usual_variables(
    builder: MicrosoftAzureBuilder,
    settings: &BTreeMap<String, String>,
) -> Result<MicrosoftAzureBuilder, String> {
    let get = |name: &str| settings.get(name).map(|value| value.trim()).filter(|value| !value.is_empty());
    let (named, usual) = (get("AZURE_STORAGE_ACCOUNT_NAME"), get("AZURE_STORAGE_ACCOUNT"));
    let values = match (named, get("AZURE_STORAGE_CONNECTION_STRING")) {
        (None, Some(text)) => in_connection_string(text),
        // The key is another account's.
        (Some(named), _) if usual.is_some_and(|usual| usual != named) => Vec::new(),
        _ => vec![
            (Key::AccountName, usual.map(str::to_owned)),
            (Key::AccessKey, get("AZURE_STORAGE_KEY").map(str::to_owned)),
        ],
    };
    // A field that lacks its semicolon takes in the next, which may be a key. Errors would then show that as part of a URL.
    if values.iter().any(|(_, value)| value.as_ref().is_some_and(|it| it.contains(char::is_whitespace))) {
        return Err(
            "one of Azure's settings has a space or a line break in it; the fields of a connection string \
            must be separated by semicolons"
                .to_owned(),
        );
    }
    Ok(values
        .into_iter()
        .filter_map(|(key, value)| Some((key, value?)))
        .fold(builder, |builder, (key, value)| builder.with_config(key, value)))
}

fn in_connection_string(text: &str) -> Vec<(Key, Option<String>)> {
    let field = |name: &str| {
        let mut fields = text.split(';').filter_map(|field| field.split_once('='));
        fields
            .find(|(key, _)| key.trim().eq_ignore_ascii_case(name))
            .map(|(_, value)| value.trim().to_owned())
    };
    let endpoint = field("BlobEndpoint").or_else(|| {
        let scheme = field("DefaultEndpointsProtocol").unwrap_or_else(|| "https".to_owned());
        Some(format!("{scheme}://{}.blob.{}", field("AccountName")?, field("EndpointSuffix")?))
    });
    // A string with a signature names its account only in the endpoint.
    let in_endpoint = || Some(endpoint.as_ref()?.split_once("://")?.1.split_once('.')?.0.to_owned());
    vec![
        (Key::AccountName, field("AccountName").or_else(in_endpoint)),
        (Key::AccessKey, field("AccountKey")),
        (Key::SasKey, field("SharedAccessSignature")),
        (Key::UseEmulator, field("UseDevelopmentStorage")),
        (Key::Endpoint, endpoint),
    ]
}
