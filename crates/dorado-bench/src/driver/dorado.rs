//! The driver of Dorado's public HTTP API. Scans use the binary frames.

use std::net::SocketAddr;

use bytes::Bytes;
use dorado_client::{BatchWrite, Client, ScanParameters, ScanRecord, VersionedValue, WriteReceipt};

use super::{
    Acknowledgement, Driver, GetReply, ScanReply, ScanRequest, WriteReply, complete_request,
};

impl From<WriteReceipt> for Acknowledgement {
    fn from(receipt: WriteReceipt) -> Acknowledgement {
        let durable_fragments = Some(receipt.durable_fragments);
        Acknowledgement { version: receipt.version, durable_fragments }
    }
}

impl Driver for Client {
    const BATCH_WRITE_LIMIT: usize = 1024;

    fn get_endpoint(&self) -> SocketAddr {
        self.get_address()
    }

    async fn put_value(&self, key: String, value: Bytes) -> WriteReply {
        complete_request(self.put(&key, value)).await.map(Into::into)
    }

    async fn put_batch(&self, writes: Vec<(String, Bytes)>) -> Result<Vec<WriteReply>, String> {
        let writes: Vec<BatchWrite> =
            writes.into_iter().map(|(key, value)| BatchWrite { key, value: Some(value) }).collect();
        let results = complete_request(self.write_batch(&writes)).await?.into_iter();
        Ok(results.map(|result| result.map(Into::into).map_err(|e| e.to_string())).collect())
    }

    async fn get_record(&self, key: String) -> GetReply {
        let found = complete_request(self.get(&key)).await?;
        Ok(found.map(|VersionedValue { version, value }| ScanRecord {
            key,
            version,
            size: value.len() as u32,
            value,
        }))
    }

    async fn scan_range(&self, request: &ScanRequest) -> ScanReply {
        let parameters = ScanParameters {
            start: Some(request.start.clone()),
            end: Some(request.end.clone()),
            limit: request.limit,
            reverse: request.reverse,
            ..ScanParameters::default()
        };
        let mut records = Vec::new();
        let summary = complete_request(async {
            let mut scan = self.scan(&parameters).await?;
            while let Some(record) = scan.read_record().await? {
                records.push(record);
            }
            scan.finish().await
        })
        .await;
        ScanReply { records, summary }
    }
}
