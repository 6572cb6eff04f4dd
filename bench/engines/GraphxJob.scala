// GraphX's own PageRank, from tab-separated edges to Parquet. Prints the seconds of each phase as JSON.
//
// Edges stay in file order, which keeps a crawl's locality and saves the shuffle of `partitionBy`.

import org.apache.spark.SparkConf
import org.apache.spark.graphx.{Edge, Graph, GraphXUtils}
import org.apache.spark.sql.SparkSession

object GraphxJob {
  def main(arguments: Array[String]): Unit = {
    val Array(input, output, iterations, partitions) = arguments
    val settings = new SparkConf()
    GraphXUtils.registerKryoClasses(settings)
    val spark = SparkSession.builder().config(settings).getOrCreate()
    import spark.implicits._

    val (graph, load) = Phases.timed {
      // GraphLoader would split each line with a regular expression.
      val lines = spark.sparkContext.textFile(input, partitions.toInt).coalesce(partitions.toInt)
      val graph = Graph.fromEdges(lines.map(parseEdge), defaultValue = 0)
      graph.vertices.count()
      graph
    }
    val (ranks, compute) = Phases.timed {
      val ranks = graph.staticPageRank(iterations.toInt).vertices
      ranks.count()
      ranks
    }
    val (_, write) = Phases.timed(ranks.toDF("id", "value").write.parquet(output))
    Phases.print(load, compute, write)
    spark.stop()
  }

  def parseEdge(line: String): Edge[Int] = {
    val tab = line.indexOf('\t')
    def id(from: Int, until: Int) = java.lang.Long.parseLong(line, from, until, 10)
    Edge(id(0, tab), id(tab + 1, line.length), 0)
  }
}
